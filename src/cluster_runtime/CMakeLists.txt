find_package(CURL REQUIRED)
add_layer(cluster_runtime DEPENDS haul_cluster haul_config haul_runtime haul_tls CURL::libcurl OpenSSL::SSL
                                  absl::strings nlohmann_json::nlohmann_json spdlog::spdlog)
