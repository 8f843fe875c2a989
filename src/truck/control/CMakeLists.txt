add_layer(DEPENDS haul_transport_mptcp haul_upload_client haul_upload_compression
                  haul_upload_protocol spdlog::spdlog
          TEST_DEPENDS haul_upload_client_testing)
