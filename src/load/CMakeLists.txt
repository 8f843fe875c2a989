add_layer(load DEPENDS haul_admin haul_runtime haul_tls haul_upload nlohmann_json::nlohmann_json)
