find_package(tomlplusplus REQUIRED)
add_layer(DEPENDS haul_server_api haul_upload_compression
          TEST_DEPENDS haul_truck_control haul_upload_server)
target_link_libraries(haul_server_fleet PRIVATE tomlplusplus::tomlplusplus)
