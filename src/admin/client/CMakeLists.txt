find_package(CURL REQUIRED)
add_layer(DEPENDS haul_server_api haul_transport_tls nlohmann_json::nlohmann_json)
target_link_libraries(haul_admin_client PRIVATE CURL::libcurl)
