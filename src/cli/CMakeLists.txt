file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(haul ${sources})
target_compile_definitions(haul PRIVATE HAUL_VERSION="${PROJECT_VERSION}")
target_link_libraries(haul PRIVATE haul_admin_client haul_base haul_os_config haul_server_cluster_io
  haul_server_service haul_tools_emulator haul_tools_emulator_io haul_tools_history haul_tools_load
  haul_tools_local_cluster haul_tools_simulation haul_transport_io haul_transport_mptcp
  haul_transport_tls_authority haul_truck_agent_io haul_truck_library haul_truck_send)
