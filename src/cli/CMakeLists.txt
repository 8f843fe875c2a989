# haul-truck has only the commands that run on a truck; haul has every command.
set(truck_sources agent_command.cc command.cc enrol_command.cc log_command.cc main.cc
                  send_command.cc)
add_library(haul_cli_truck OBJECT ${truck_sources})
target_compile_definitions(haul_cli_truck PUBLIC HAUL_VERSION="${PROJECT_VERSION}")
target_link_libraries(haul_cli_truck PUBLIC haul_os_config haul_truck_agent_io haul_truck_library
                                            haul_truck_send)

add_executable(haul-truck)
target_link_libraries(haul-truck PRIVATE haul_cli_truck)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
list(REMOVE_ITEM sources ${truck_sources})
if(HAUL_SANITIZERS)
  list(REMOVE_ITEM sources operator_new.cc)  # A sanitizer has its own.
endif()
add_executable(haul ${sources})
target_link_libraries(haul PRIVATE haul_admin_console haul_cli_truck haul_server_cluster_io
  haul_server_service haul_tools_emulator haul_tools_emulator_io haul_tools_history haul_tools_load
  haul_tools_local_cluster haul_tools_simulation haul_transport_io haul_transport_mptcp
  haul_transport_tls_authority)
