find_package(pugixml REQUIRED)
add_layer(DEPENDS haul_server_exporter haul_os_curl haul_os_runtime)
target_link_libraries(haul_server_exporter_io PRIVATE pugixml::pugixml absl::time)
