add_layer(DEPENDS haul_base nlohmann_json::nlohmann_json)
