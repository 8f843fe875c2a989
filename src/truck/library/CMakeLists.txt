add_layer(DEPENDS haul_os_runtime haul_transport_io haul_transport_mptcp haul_transport_tls
                  haul_truck_local haul_truck_send haul_truck_stream absl::strings
          TEST_DEPENDS haul_transport_tls_authority)
target_include_directories(haul_truck_library PUBLIC ${PROJECT_SOURCE_DIR}/include)

# The installed library. It hides the lower layers, so its users need none of their dependencies.
add_library(haul_shared SHARED $<TARGET_OBJECTS:haul_truck_library>)
add_library(haul::haul ALIAS haul_shared)
target_link_libraries(haul_shared PRIVATE haul_truck_library)
target_link_options(haul_shared PRIVATE LINKER:--exclude-libs,ALL LINKER:--as-needed)
target_compile_features(haul_shared INTERFACE cxx_std_20)
target_include_directories(haul_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                 $<INSTALL_INTERFACE:include>)
set_target_properties(
  haul_shared PROPERTIES OUTPUT_NAME haul EXPORT_NAME haul LINKER_LANGUAGE CXX
                         VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR})
