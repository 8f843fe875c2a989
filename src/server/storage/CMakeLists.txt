pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET GLOBAL libisal)
add_layer(DEPENDS haul_upload_protocol PkgConfig::ISAL spdlog::spdlog
          TEST_DEPENDS haul_tools_simulated_disk)

# Optional and x86-only: multi-buffer SHA-256. The kernels are internal to the library, so only its
# static archive has them, and another version must pass the tests before it is added here.
find_library(IPSEC_MB_ARCHIVE libIPSec_MB.a)
find_file(IPSEC_MB_HEADER intel-ipsec-mb.h)
if(IPSEC_MB_ARCHIVE AND IPSEC_MB_HEADER AND CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  file(STRINGS ${IPSEC_MB_HEADER} is_tested_version REGEX "define IMB_VERSION_STR \"1\\.3\\.")
  if(is_tested_version)
    # Extracted, so that no other symbol resolves to the archive instead of the shared library.
    set(kernel_names sha256_x16_avx512.o sha256_ni_x2_sse.o sha256_one_block_avx.o)
    list(TRANSFORM kernel_names PREPEND ${CMAKE_CURRENT_BINARY_DIR}/ OUTPUT_VARIABLE kernel_objects)
    add_custom_command(OUTPUT ${kernel_objects} COMMAND ${CMAKE_AR} x ${IPSEC_MB_ARCHIVE}
                                                        ${kernel_names} DEPENDS ${IPSEC_MB_ARCHIVE})
    target_sources(haul_server_storage PRIVATE ${kernel_objects})
    target_compile_definitions(haul_server_storage PRIVATE HAUL_HAS_SHA256_KERNELS)
  endif()
endif()
