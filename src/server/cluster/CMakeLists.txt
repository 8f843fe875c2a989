add_layer(PARTS map core chunks quorum replica recovery policy
          DEPENDS haul_server_catalog haul_server_storage haul_upload_protocol
          TEST_DEPENDS haul_tools_simulated_disk haul_server_storage_testing)

if(HAUL_BUILD_TESTS)
  add_executable(cluster_scale benchmark/cluster_scale.cc)
  target_link_libraries(cluster_scale PRIVATE haul_server_cluster_testing)
endif()
