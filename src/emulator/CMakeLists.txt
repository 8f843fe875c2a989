add_layer(emulator DEPENDS haul_wire nlohmann_json::nlohmann_json)

file(GLOB middlebox_sources CONFIGURE_DEPENDS middlebox/*.cc)
file(GLOB middlebox_test_sources CONFIGURE_DEPENDS middlebox/*_test.cc)
list(FILTER middlebox_sources EXCLUDE REGEX "_test\\.cc$")
target_sources(haul_emulator PRIVATE ${middlebox_sources})
if(TARGET emulator_test)
  target_sources(emulator_test PRIVATE ${middlebox_test_sources})
endif()
