add_layer(DEPENDS haul_server_storage spdlog::spdlog nlohmann_json::nlohmann_json
          TEST_DEPENDS haul_server_storage_testing)
