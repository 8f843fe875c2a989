# Builds inside the haul tree, or by itself against an installed haul:
#   cmake -S examples -B build-examples -DCMAKE_PREFIX_PATH=PREFIX && cmake --build build-examples
cmake_minimum_required(VERSION 3.25)
project(haul_examples LANGUAGES C CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(haul 0.2 REQUIRED)
endif()

file(GLOB example_sources CONFIGURE_DEPENDS *_example.c *_example.cc)
foreach(example_source IN LISTS example_sources)
  cmake_path(GET example_source STEM example)
  add_executable(${example} ${example_source})
  target_link_libraries(${example} PRIVATE haul::haul)
endforeach()
