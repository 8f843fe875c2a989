find_package(CURL REQUIRED)
add_layer(admin DEPENDS haul_storage haul_tls haul_upload)
target_link_libraries(haul_admin PRIVATE CURL::libcurl nlohmann_json::nlohmann_json)
