# add_layer([DEPENDS target...] [TEST_DEPENDS target...])
#
# NAME is the calling directory's path below src/, with "_" for "/". Builds the static library
# haul_NAME from its *.cc files, the fixture library haul_NAME_testing from those in testing/, and
# the GoogleTest program NAME_test from its *_test.cc files.
function(add_layer)
  cmake_parse_arguments(PARSE_ARGV 0 layer "" "" "DEPENDS;TEST_DEPENDS")
  file(RELATIVE_PATH name ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR})
  string(REPLACE "/" "_" name ${name})
  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
  file(GLOB fixture_sources CONFIGURE_DEPENDS testing/*.cc)
  list(FILTER sources EXCLUDE REGEX "_test\\.cc$")

  add_library(haul_${name} STATIC ${sources})
  set_target_properties(haul_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(haul_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(haul_${name} PUBLIC ${layer_DEPENDS})
  if(NOT HAUL_BUILD_TESTS)
    return()
  endif()

  set(test_libraries haul_${name} ${layer_TEST_DEPENDS} GTest::gmock)
  set_source_files_properties(${test_sources} ${fixture_sources} PROPERTIES COMPILE_DEFINITIONS
                              HAUL_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  if(fixture_sources)
    add_library(haul_${name}_testing STATIC EXCLUDE_FROM_ALL ${fixture_sources})
    target_link_libraries(haul_${name}_testing PUBLIC ${test_libraries})
    set(test_libraries haul_${name}_testing)
  endif()
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE ${test_libraries} GTest::gtest_main)
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()
