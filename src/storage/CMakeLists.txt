pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET GLOBAL libisal)

# ingest.h alone, for the upload layer: a truck's programs must not link the store.
add_library(haul_storage_interface INTERFACE)
target_link_libraries(haul_storage_interface INTERFACE haul_base)
add_layer(storage DEPENDS haul_storage_interface PkgConfig::ISAL)

# Optional and x86-only: multi-buffer SHA-256. The kernels are internal to the library, so only its
# static archive has them, and another version must pass storage_test before it is added here.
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
    target_sources(haul_storage PRIVATE ${kernel_objects})
    target_compile_definitions(haul_storage PRIVATE HAUL_HAS_SHA256_KERNELS)
  endif()
endif()
