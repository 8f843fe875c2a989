add_layer(DEPENDS haul_os_config haul_os_runtime haul_transport_congestion haul_transport_io
                  haul_transport_tls haul_truck_agent haul_truck_local haul_truck_source
          TEST_DEPENDS haul_tools_simulated_disk haul_upload_client_testing)
find_package(BZip2 REQUIRED)
find_package(ZLIB REQUIRED)
find_package(LibLZMA REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
target_link_libraries(haul_truck_agent_io PRIVATE BZip2::BZip2 LibLZMA::LibLZMA PkgConfig::zstd
                                                  ZLIB::ZLIB)
