add_layer(PARTS core state config spool capture links transfer
          DEPENDS haul_transport_mptcp haul_transport_tls haul_truck_control haul_truck_source
                  haul_upload_client haul_upload_protocol spdlog::spdlog
          TEST_DEPENDS haul_tools_simulated_disk haul_upload_client_testing)
target_compile_definitions(haul_truck_agent PRIVATE HAUL_VERSION="${PROJECT_VERSION}")
