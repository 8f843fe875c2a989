add_layer(DEPENDS haul_server_cluster haul_server_exporter haul_server_storage haul_tools_emulator
                  haul_tools_history haul_tools_simulated_disk haul_transport_congestion
                  haul_transport_mptcp haul_transport_tls haul_transport_tls_authority
                  haul_transport_wire haul_truck_agent haul_truck_stream
                  haul_upload_client haul_upload_protocol haul_upload_server
          TEST_SHARD_COUNT 16)
