add_layer(DEPENDS haul_transport_congestion haul_transport_mptcp haul_transport_tls
                  haul_upload_protocol haul_upload_ranges
                  haul_upload_compression
          TEST_DEPENDS haul_tools_emulator haul_transport_tls_authority haul_upload_server)
