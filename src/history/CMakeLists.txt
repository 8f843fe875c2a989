add_layer(history DEPENDS haul_base nlohmann_json::nlohmann_json)
