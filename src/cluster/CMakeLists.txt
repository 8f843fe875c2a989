add_layer(cluster DEPENDS haul_base haul_storage)

if(HAUL_BUILD_TESTS)
  target_sources(cluster_test PRIVATE ../storage/testing/store_harness.cc
                                      ../storage/testing/test_upload.cc)
  add_executable(cluster_scale benchmark/cluster_scale.cc testing/test_cluster.cc
                               ../storage/testing/test_upload.cc)
  target_link_libraries(cluster_scale PRIVATE haul_cluster)
endif()
