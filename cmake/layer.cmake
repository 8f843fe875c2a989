if(HAUL_PRECOMPILE_HEADERS)
  file(CONFIGURE OUTPUT precompiled.cc CONTENT "")
  add_library(haul_precompiled STATIC ${PROJECT_BINARY_DIR}/precompiled.cc)
  target_precompile_headers(haul_precompiled PRIVATE ${CMAKE_CURRENT_LIST_DIR}/precompiled.h)
  target_link_libraries(haul_precompiled PUBLIC spdlog::spdlog)
endif()

function(use_precompiled_header target)
  if(HAUL_PRECOMPILE_HEADERS)
    target_precompile_headers(${target} REUSE_FROM haul_precompiled)
    # The header is valid only with the definitions of its libraries, and without -fPIE.
    target_link_libraries(${target} PRIVATE spdlog::spdlog)
    set_target_properties(${target} PROPERTIES POSITION_INDEPENDENT_CODE OFF)
    target_compile_options(${target} PRIVATE -fPIC)
  endif()
endfunction()

# add_layer([DEPENDS target...] [TEST_DEPENDS target...] [TEST_SHARD_COUNT count]
#           [PARTS directory...])
#
# NAME is the calling directory's path below src/, with "_" for "/". Builds the static library
# haul_NAME from its *.cc files, the fixture library haul_NAME_testing from those in testing/, and
# the GoogleTest program NAME_test from its *_test.cc files. CTest runs its shards in parallel.
# PARTS names the subdirectories that belong to the layer, lowest first: each may include only those
# before it, which tests/test_layers.py checks.
function(add_layer)
  cmake_parse_arguments(PARSE_ARGV 0 layer "" "TEST_SHARD_COUNT" "DEPENDS;TEST_DEPENDS;PARTS")
  file(RELATIVE_PATH name ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR})
  string(REPLACE "/" "_" name ${name})
  set(patterns *.cc *.h)
  foreach(part IN LISTS layer_PARTS)
    list(APPEND patterns ${part}/*.cc ${part}/*.h)
  endforeach()
  file(GLOB sources CONFIGURE_DEPENDS ${patterns})
  set(test_sources ${sources})
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
  file(GLOB fixture_sources CONFIGURE_DEPENDS testing/*.cc)
  list(FILTER sources EXCLUDE REGEX "_test\\.cc$")

  add_library(haul_${name} STATIC ${sources})
  set_target_properties(haul_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(haul_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(haul_${name} PUBLIC ${layer_DEPENDS})
  use_precompiled_header(haul_${name})
  if(NOT HAUL_BUILD_TESTS)
    return()
  endif()

  set(test_libraries haul_${name} ${layer_TEST_DEPENDS} GTest::gmock)
  if(fixture_sources)
    add_library(haul_${name}_testing STATIC EXCLUDE_FROM_ALL ${fixture_sources})
    target_link_libraries(haul_${name}_testing PUBLIC ${test_libraries})
    use_precompiled_header(haul_${name}_testing)
    set(test_libraries haul_${name}_testing)
  endif()
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE ${test_libraries} GTest::gtest_main)
    # On the target, since a file with its own definitions is excluded from unity sources.
    target_compile_definitions(${name}_test PRIVATE HAUL_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    use_precompiled_header(${name}_test)
    if(NOT layer_TEST_SHARD_COUNT)
      set(layer_TEST_SHARD_COUNT 4)
    endif()
    math(EXPR last_index "${layer_TEST_SHARD_COUNT} - 1")
    foreach(index RANGE ${last_index})
      add_test(NAME ${name}_${index} COMMAND ${name}_test)
      set_property(TEST ${name}_${index} PROPERTY ENVIRONMENT GTEST_SHARD_INDEX=${index}
                   GTEST_TOTAL_SHARDS=${layer_TEST_SHARD_COUNT})
    endforeach()
  endif()
endfunction()
