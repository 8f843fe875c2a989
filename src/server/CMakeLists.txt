find_package(Boost 1.74 REQUIRED)
find_package(prometheus-cpp REQUIRED)
add_layer(server DEPENDS haul_admin haul_cluster_runtime haul_config haul_exporter haul_runtime
                         haul_storage haul_tls haul_upload)
target_link_libraries(haul_server PRIVATE Boost::boost prometheus-cpp::core)
target_compile_definitions(haul_server PRIVATE HAUL_VERSION="${PROJECT_VERSION}")
# One thread runs every Asio handler, so the fences around them order nothing, and ThreadSanitizer
# does not support them.
target_compile_definitions(haul_server PRIVATE BOOST_ASIO_DISABLE_FENCED_BLOCK)
