add_layer(DEPENDS haul_admin_client haul_os_runtime)

# The program contains the files of web/ unchanged, as raw string literals.
file(GLOB web_paths CONFIGURE_DEPENDS web/*.css web/*.html web/*.js)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${web_paths})
foreach(path IN LISTS web_paths)
  cmake_path(GET path FILENAME name)
  file(READ ${path} content)
  string(APPEND web_files "{\"${name}\", R\"web_file(${content})web_file\"},\n")
endforeach()
file(CONFIGURE OUTPUT web_files.inc CONTENT "@web_files@" @ONLY)
target_include_directories(haul_admin_console PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
