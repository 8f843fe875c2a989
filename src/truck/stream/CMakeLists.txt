add_layer(DEPENDS haul_transport_congestion haul_transport_mptcp haul_transport_tls
                  haul_upload_client haul_upload_protocol haul_upload_ranges)
