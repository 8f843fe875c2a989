add_layer(DEPENDS haul_admin_client haul_os_runtime haul_tools_emulator
                  haul_transport_congestion haul_transport_io
                  haul_transport_tls haul_transport_tls_authority haul_transport_wire
                  haul_truck_control haul_upload_client nlohmann_json::nlohmann_json)
