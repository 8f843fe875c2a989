find_package(prometheus-cpp REQUIRED)
add_layer(DEPENDS haul_os_config haul_os_runtime haul_server_api haul_server_cluster_io
                  haul_server_exporter haul_server_exporter_io haul_server_fleet
                  haul_server_storage haul_transport_io haul_transport_mptcp haul_transport_tls
                  haul_upload_server
          TEST_DEPENDS haul_admin_client haul_server_cluster haul_transport_tls_authority
                       haul_upload_protocol)
target_link_libraries(haul_server_service PRIVATE prometheus-cpp::core)
target_compile_definitions(haul_server_service PRIVATE HAUL_VERSION="${PROJECT_VERSION}")
