# Each NAME.cc here is a program for the benchmark scripts; none is installed.
file(GLOB benchmark_sources CONFIGURE_DEPENDS *.cc)
foreach(benchmark_source IN LISTS benchmark_sources)
  cmake_path(GET benchmark_source STEM benchmark)
  add_executable(${benchmark} ${benchmark_source})
  target_link_libraries(${benchmark} PRIVATE haul_os_runtime haul_server_storage
                                             haul_tools_simulated_disk haul_transport_tls_authority)
endforeach()
target_link_libraries(generate_catalog PRIVATE haul_server_exporter)

add_library(slow_sync MODULE preload/slow_sync.cc)
set_target_properties(slow_sync PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
