add_executable(advance_uptime advance_uptime.cc)
target_link_libraries(advance_uptime PRIVATE haul_os_runtime haul_server_storage
                                             haul_transport_tls_authority)
