add_layer(DEPENDS haul_transport_mptcp haul_transport_tls haul_upload_protocol haul_upload_ranges
                  haul_upload_compression
          TEST_DEPENDS haul_transport_tls_authority haul_upload_client haul_upload_client_testing)
