add_layer(DEPENDS haul_transport_wire nlohmann_json::nlohmann_json OpenSSL::SSL)

file(GLOB middlebox_sources CONFIGURE_DEPENDS middlebox/*.cc)
file(GLOB middlebox_test_sources CONFIGURE_DEPENDS middlebox/*_test.cc)
list(FILTER middlebox_sources EXCLUDE REGEX "_test\\.cc$")
target_sources(haul_tools_emulator PRIVATE ${middlebox_sources})
if(TARGET tools_emulator_test)
  target_sources(tools_emulator_test PRIVATE ${middlebox_test_sources})
endif()
