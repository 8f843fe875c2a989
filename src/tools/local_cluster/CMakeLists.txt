add_layer(DEPENDS haul_admin_client haul_os_runtime haul_server_cluster haul_server_cluster_io
                  haul_transport_tls_authority)
