add_layer(load DEPENDS haul_runtime haul_tls haul_upload haul_server nlohmann_json::nlohmann_json)
