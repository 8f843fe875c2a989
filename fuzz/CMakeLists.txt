# Builds NAME_fuzzer from each NAME_fuzzer.cc. In the build of scripts/fuzz.sh these are libFuzzer
# programs. Other builds only compile the sources, so that they are linted and cannot go stale.
if(NOT HAUL_BUILD_TESTS)
  return()
endif()

file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${fuzzer_sources})
foreach(source IN LISTS fuzzer_sources)
  cmake_path(GET source STEM fuzzer)
  if(HAUL_SANITIZERS MATCHES "fuzzer-no-link")
    add_executable(${fuzzer} ${source})
    target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${fuzzer} OBJECT ${source})
  endif()
  # A fuzzer links the layers whose headers it includes.
  file(STRINGS ${source} layers REGEX "^#include \"[a-z_]+/")
  list(TRANSFORM layers REPLACE "^#include \"([a-z_/]+)/.*" "haul_\\1")
  list(TRANSFORM layers REPLACE "/(testing|middlebox)$" "")
  list(TRANSFORM layers REPLACE "/" "_")
  target_link_libraries(${fuzzer} PRIVATE ${layers})
endforeach()
