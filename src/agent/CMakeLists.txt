add_layer(agent DEPENDS haul_config haul_runtime haul_tls haul_upload TEST_DEPENDS haul_emulator)

if(HAUL_BUILD_TESTS)
  target_sources(agent_test PRIVATE ../upload/testing/upload_fixture.cc)
endif()
