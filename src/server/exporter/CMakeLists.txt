add_layer(PARTS core object manifest identity work
          DEPENDS haul_server_catalog spdlog::spdlog nlohmann_json::nlohmann_json absl::time
          TEST_DEPENDS haul_server_storage_testing)
