add_layer(emulator DEPENDS haul_wire nlohmann_json::nlohmann_json)
