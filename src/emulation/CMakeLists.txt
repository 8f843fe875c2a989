add_layer(emulation DEPENDS haul_emulator haul_runtime nlohmann_json::nlohmann_json)
