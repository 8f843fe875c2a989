add_layer(DEPENDS haul_os_runtime haul_transport_io haul_transport_tls haul_truck_source
                  haul_upload_client haul_upload_protocol)
