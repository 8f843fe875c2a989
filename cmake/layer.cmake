# add_layer(NAME [DEPENDS target...] [TEST_DEPENDS target...])
#
# Builds the static library haul_NAME from the *.cc files of the calling directory, and the
# GoogleTest program NAME_test from its *_test.cc files and the files in testing/.
function(add_layer name)
  cmake_parse_arguments(PARSE_ARGV 1 layer "" "" "DEPENDS;TEST_DEPENDS")
  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc testing/*.cc)
  list(FILTER sources EXCLUDE REGEX "_test\\.cc$")

  add_library(haul_${name} STATIC ${sources})
  set_target_properties(haul_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(haul_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(haul_${name} PUBLIC ${layer_DEPENDS})

  if(HAUL_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_compile_definitions(${name}_test PRIVATE HAUL_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    target_link_libraries(${name}_test PRIVATE haul_${name} ${layer_TEST_DEPENDS} GTest::gmock
                                               GTest::gtest_main)
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()
