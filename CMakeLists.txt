cmake_minimum_required(VERSION 3.25)
project(haul VERSION 0.3.0 LANGUAGES C CXX)

option(HAUL_BUILD_TESTS "Build the unit and simulation tests" ON)
option(HAUL_WARNINGS_AS_ERRORS "Fail the build on a compiler warning" ON)
option(HAUL_PRECOMPILE_HEADERS "Build faster, without noticing missing library includes" OFF)
set(HAUL_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers
                    -fno-semantic-interposition)
# g++ 12 reports false positives for these in std::optional and std::string (GCC bug 105329).
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized>")
if(HAUL_WARNINGS_AS_ERRORS)
  add_compile_options(-Werror)
endif()
if(HAUL_SANITIZERS)
  add_compile_options(-fsanitize=${HAUL_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_compile_options(
    $<$<CXX_COMPILER_ID:Clang>:-fsanitize-ignorelist=${PROJECT_SOURCE_DIR}/cmake/sanitizer_ignorelist.txt>)
  add_link_options(-fsanitize=${HAUL_SANITIZERS})
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(OpenSSL 3.0 REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
# Debian 12's libspdlog exports its own copies of fmt's functions, in which "{:?}" aborts on text that
# ends inside a UTF-8 sequence. The dynamic linker must find those of libfmt first.
add_link_options("LINKER:--push-state,--no-as-needed,$<TARGET_FILE:fmt::fmt>,--pop-state")
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
find_package(tl-expected REQUIRED)
if(HAUL_BUILD_TESTS)
  find_package(GTest REQUIRED)
  enable_testing()
endif()

include(cmake/layer.cmake)

file(GLOB_RECURSE layer_lists CONFIGURE_DEPENDS src/CMakeLists.txt)
foreach(layer_list IN LISTS layer_lists)
  cmake_path(GET layer_list PARENT_PATH layer_directory)
  add_subdirectory(${layer_directory})
endforeach()
foreach(directory benchmarks examples fuzz packaging)
  add_subdirectory(${directory})
endforeach()
if(HAUL_BUILD_TESTS)
  add_subdirectory(tests/tools)
endif()
