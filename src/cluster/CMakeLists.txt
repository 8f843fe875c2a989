add_layer(cluster DEPENDS haul_base haul_storage)

if(HAUL_BUILD_TESTS)
  add_executable(cluster_scale benchmark/cluster_scale.cc testing/test_cluster.cc)
  target_link_libraries(cluster_scale PRIVATE haul_cluster)
endif()
