add_layer(DEPENDS haul_os_config haul_os_curl haul_os_runtime haul_server_cluster haul_transport_io
                  haul_transport_tls nlohmann_json::nlohmann_json)
