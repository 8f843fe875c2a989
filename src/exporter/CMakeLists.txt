find_package(CURL REQUIRED)
find_package(pugixml REQUIRED)
add_layer(exporter DEPENDS haul_storage spdlog::spdlog TEST_DEPENDS nlohmann_json::nlohmann_json)
target_link_libraries(haul_exporter PRIVATE CURL::libcurl nlohmann_json::nlohmann_json pugixml::pugixml)
if(HAUL_BUILD_TESTS)
  target_sources(exporter_test PRIVATE ../storage/testing/store_harness.cc
                                       ../storage/testing/test_upload.cc)
endif()
