add_layer(PARTS core object chunks segment manifest identity work
          DEPENDS haul_server_catalog spdlog::spdlog nlohmann_json::nlohmann_json absl::time
          TEST_DEPENDS haul_server_storage_testing)
target_link_libraries(haul_server_exporter PRIVATE PkgConfig::zstd)
