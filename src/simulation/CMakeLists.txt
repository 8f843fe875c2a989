add_layer(simulation DEPENDS haul_cluster haul_congestion haul_emulator haul_history haul_mptcp haul_storage
                             haul_tls haul_upload haul_wire nlohmann_json::nlohmann_json)
